# Twilio's copy went to a replaced host

**Found by** an independent test of the operator's tools, by a model. After a host got a new address, a third of the answers still named the old one for the redundant stream.

**Cause.** A gateway reads its peers' addresses at its start, and they were not in the digest by which a reload finds outdated nodes. **Fix.** They are, where they are used.

**Cost.** Without a `stream_url`, such a reload drains the gateways. **Test.** `gateway_restarts_for_another_gateways_address_only_if_it_names_that_to_twilio`.
