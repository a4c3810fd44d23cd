# 80.2: Empty replacements founded a second domain

**Found by** the core tester, from seed 31018910. Seed 31003310 has the same election of three empty nodes.

**How it showed.** The first three nodes' zone was lost. Their replacements started while the added nodes were away, served as a new domain, and `status` told the operator to move the only real data away.

**Cause.** Three empty logs counted as a new domain. No wait helps, since they do not know whom to wait for.

**Fix.** They stay silent until an operator runs `lattice found` at one of them, which its reports pass on. The word lives in that process's memory, since a file or a setting would be copied to replacements. `lattice up` gives it, and a single node needs none.
An added node that differs from the founders names both setups, and says to keep every folder. So does a log whose seats differ.

**Relatives.** Two empty nodes and `proceed-without` began a domain too. Three empty copies of any other shard began a log, which held no keys. A silent node kept the report of a machine that had since lost its seat, and so could leave its silence having heard only one true sibling. The last two were found by reading, and have no test of their own.

**Tests.** `IdentityTest`, `GuideTest` for the command, and `lost_zone_founds_a_second_domain.py`.

**Cost.** A script that sets up a new domain of three needs one more step. A report between nodes has one more field, which only an empty node sets.
