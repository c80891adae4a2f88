# The health check failed while a large office returned from a failover

**Found by.** Reading keepalived's settings during the work on [returning connections](../returning-connections.md).

**How it showed.** One second after 2,000 clients had connected, the check took 3.5 to 4.3 s on an idle machine, and timed out after 5 s on a busy one. keepalived allows 3 s, and removes the virtual IP after two failures. That removal was not run.

**Cause.** The check's logon waited in the same queue as the clients, for which `smbd` forks in turn.

**Fix.** Behind more than 50 connections, the check requires only that the queue advances. It then takes 6 ms. A mount that hangs meanwhile is noticed when the queue has drained.

**Test.** `TestHealthBehindALongQueueRequiresOnlyThatItAdvances`.
