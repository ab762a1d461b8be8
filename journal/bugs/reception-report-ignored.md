# Valid reports of a lost amount were ignored

**Found by** an independent test of the connectors, by a model. The line lost the spoken amount, the carrier reported that, and "yes" paid.

**Cause.** The gateway read only the first packet of a compound RTCP packet, and only from the negotiated port unless RTP came through NAT.

**Fix.** It reads every packet. Another port of the carrier's address is accepted if the report names one of the call's SSRCs.

**Test.** `reception_report_counts_from_any_port_of_the_carrier_and_anywhere_in_a_compound_packet`.
