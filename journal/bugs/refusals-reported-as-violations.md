# The benchmark called five refusals "VIOLATIONS"

**Found by** the project's comparison with release 0.2.0. One `peak` run of 4,000 calls, on a host that withheld CPU time, ended with "Result: VIOLATIONS",
and the lines that gave the kind were not kept.

**Cause.** That line also stood for a missed progress requirement. The run refused 5 of about 4,570 calls, which exceeds the limit of 0.1%, so it had to print that
line whatever else happened. A `weak-lines` run printed it with all nine violation counts at 0. The lost output cannot exclude a second cause.

**Search for a second cause.** `peak` at 600 calls had no violation with all processes, the generator too, paused together for up to 2.3 s, with a random 30% of them
paused for up to 1 s, or with each core taken by a real-time loop for up to 1.5 s.

**Fix.** The last line names each violation key, or says "INSUFFICIENT PROGRESS" and names the requirement. The exit status is 1 as before.

**Test.** `result_line_names_the_cause_of_a_failure`.
