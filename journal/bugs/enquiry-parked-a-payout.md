# An enquiry on a redial parked the waiting payout

**Found by** an independent test of the fixes to the claims agent, by a model.

**Symptom.** In an archive outage, a question such as "has it gone to the wrong account?" left the payout to an operator, although the caller then declined the cancellation.

**Cause.** Any words of an objection stored an unconfirmed refusal at once, which nothing takes back.

**Fix.** If all such words are in a clause that only enquires, the refusal is stored only when the agent's question gets no answer.

**Cost.** If the archive returns during that question, and the enquiry was meant as an objection, the payout can be sent.

**Open.** A statement that resembles an objection, such as "you had no right to hold my money", still parks it. Waiting for the answer there would send payouts after real objections.

**Test.** `enquiry_suspends_the_earlier_payout_only_if_the_question_gets_no_answer` in `kiln-claims`.
