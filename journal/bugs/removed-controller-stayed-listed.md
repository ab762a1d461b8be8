# Removing controllers refused new calls for a minute

**Found by** an independent test of the operator's tools, by a model. After a reload removed three of six controllers, a cluster at 90% of its rating refused nearly every new call.

**Cause.** A removed controller stayed in the member list for 60 s, as a failed one does, so that a restart moves no worker. Half of the workers' links led nowhere.

**Fix.** A node announces its removal in its gossip identity, and leaves the lists as soon as it is found to be down. Older releases ignore the mark.

**Cost.** None. The test's refusals fell from 282 to 12, nine of them while the failure detector had yet to find the controllers down.

**Second fix.** A removed node declares itself down when it exits. With 450 calls on a cluster rated for 600, the limit had halved for 4 s and 40 calls were refused. Afterwards none was, in one run each.

**Test.** `removed_controller_leaves_the_list_as_soon_as_it_is_down` and `removed_controller_leaves_the_list_without_failure_detection`.
