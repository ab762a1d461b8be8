# Another port of the carrier's host was heard as the caller

**Found by** a review of the project's documented limits, by a model.

**Cause.** To serve a carrier behind NAT, a gateway follows another port until the negotiated one sends. Each move opened that window again,
and on a trunk that suppresses silence it stayed open until the caller spoke, even during an offer.

**Fix.** The dialog's state records the address and SSRC of a negotiated source that pauses. A new gateway accepts only that SSRC from another port.
If the negotiated address replaces another port, the gateway logs a gap, so the agent asks again.

**Cost.** One more record of the dialog state on such trunks.

**Open.** Before a new address has sent anything, only SRTP tells a stranger from NAT.

**Test.** `adopter_hears_another_port_only_with_the_confirmed_ssrc`, `negotiated_address_starts_with_a_gap_after_another_port`;
`known_issue_other_port_is_heard_until_the_negotiated_address_sends`.
