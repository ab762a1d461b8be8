# A parked payout kept its stored release

**Found by** an independent test of the core, by a model. With a slow archive, the caller said goodbye and hung up while the release was in flight. The action was parked as unsent, but a redial was
told that it had been requested, and it could not be dismissed. An [earlier fix](objection-to-unsent-payout.md) had caused this.

**Cause.** The call parked the action without learning or fencing the outcome of its append.

**Fix.** It then stores a retraction. That voids the call's own release, whether it is stored before or after, unless an operator has already used it. Reading the sequence before parking
was rejected, because the append can land after the read.

**Cost.** A new kind of entry. Such a call stays open until the archive answers. A redial's refusal that is stored between the two entries still hears "already requested", and still prevents the payout.

**Tests.** `release_that_is_stored_as_its_action_is_parked_does_not_block_the_key` in `kiln-call`, and `retraction_voids_only_the_unused_release_of_its_call` in `kiln-consent`.
