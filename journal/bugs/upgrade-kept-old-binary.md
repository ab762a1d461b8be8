# An upgrade through a symbolic link left the nodes on 0.2.0

**Found by** an independent test of the operator's tools, by a model. `kiln cluster restart` exited 0.

**Cause.** That release's supervisor keeps its resolved path.

**Fix.** The command fails, and asks for a restart of the service, if another release has written a restarted node's settings. The released supervisor cannot be changed.

**Cost.** Such a host needs one restart of its service.

**Test.** The finder's script, which needs the released binary.
