# Bug 845: the dashboard showed "healthy" while files were unreadable

**Found by** an independent tester (a model) in Chromium. The page also hid an unreachable site's policies, showed unknown counts as 0, and switched its Size between two measures.

**Cause.** The page's script repeated a part of the command's rules.

**Fix.** Package `admin` computes one `Health` for each site and policy, which `status`, the page and `roamfs_site_health` only print. A site that does not serve is listed as having unknown policies,
and the page keeps the rows that it has seen of it. Size is always that of `usage`, as a lower bound in an outage, and the stored bytes have their own labelled column. The summary has tiles for health and policies.

**Cost.** A scrape of one node of each site queries that site's nodes. A row in an outage can wait 1 s for its usage.

**Tests.** `TestSiteWithAnyProblemIsNotHealthy`, `TestUnknownPoliciesAndCountsAreNotGood`, `TestDashboardShowsWhatACutMakesUnknown`, `TestCapacityAndMetrics`.
