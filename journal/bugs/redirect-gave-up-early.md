# A Twilio call between streams survived only 8 s of an outage

**Found by** an independent test of the connectors, by a model. All controllers stopped for 9 s just before a dial failed.

**Cause.** The redirects waited 8 s, which assumed that a stream had already waited the promised 10 s.

**Fix.** They wait 12 s.

**Cost.** In a longer outage, the apology comes 4 s later.

**Test.** `redirect_that_no_controller_answers_ends_with_the_apology`, `redirect_waits_12_s_while_every_gateway_is_cut_off`.
