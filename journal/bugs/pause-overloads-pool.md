# A pause of 10 s overloads a pool on shared CPU for minutes

**Found by** an outside tester, a model. 5,500 clients run on one core, and the eligible peers are paused for 10 s. From 60 to 120 s later, 96% of the calls fail. The result depends on the core's speed.

**Cause.** Each detached client keeps up to 15 attempts open. The pool grows from 28 to over 110, and the new members raise the index's traffic ninefold. `Election::evaluate_surplus` demotes only after 60 s, and slowly. The harness adds to it, because the kernel gives a process of 900 clients the CPU share of one peer.

**Fix.** Not fixed yet, and no fix has been tried.

**Test.** None. The same pause in virtual time, with up to 600 clients and no CPU limit, did not grow the pool by more than one.
