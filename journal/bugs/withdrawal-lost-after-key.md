# A loss hid a withdrawal after an approval by key

## Found

The project's own list of limits. After the key, the hold tolerated 380 ms of loss in a second, which hides a
whole "no".

## Cause

One limit covered both the key press, which survives loss, and the hold, in which the caller speaks.

## Fix

From the key press on, 60 ms of loss in any 200 ms repeats the request. The spoken approval's limit of 60 ms
in a second was not used, because scattered single losses hide no word, and the key exists for such lines.

## Cost

Callers on lines with bursts of loss are asked more often. The rate was not measured.

## Tests

`no_loss_hides_a_withdrawal_after_a_key`.
`recent_loss_invites_a_key_which_tolerates_no_loss_that_may_hide_a_word` replaces a test that required the
payout after 380 ms.
