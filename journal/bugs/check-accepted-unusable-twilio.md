# `cluster check` accepted Twilio settings with which no gateway starts

**Found by** an independent test of the operator's tools, by a model. A reload replaced a working gateway by one in a crash loop.

**Cause.** The check validated the settings without listeners, so the rules for addresses beyond loopback did not apply.

**Fix.** It uses the gateway's Twilio address.

**Test.** `twilio_settings_are_checked_for_the_gateways_address`.
