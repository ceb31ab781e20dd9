# No alert fired once all scrape targets were gone

A model tester of the operator's tools suspected this by reading. Every rule needed a series of some node, and service discovery removes even `up` when the last pod is deleted.
`SnapknnClusterUnavailable` now also fires if `up` is absent. The test is `test_cluster_without_scrape_targets_pages`. The cost is that a Prometheus that scrapes the nodes under another job name
than `snapknn` now gets this page, until the name in the rules is changed.
