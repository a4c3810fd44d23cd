# 99.4, 99.5: A search for people missed names without saying so

**Found by** the tester of the API, a model.

**How it showed.** A newcomer from another domain was not found by name for ten minutes. And when fifteen accounts searched at once, answers that were not `partial` lacked names.

**Cause.** Both are one: an address that an answer left out could have no name, or a name that had yet to come. So an old answer and a timeout both passed for complete.

**Fix.** An answer now lists the participants who have no name, and the domains that cannot tell. Anyone else is still to come, so `Contacts` asks again and says `partial`. That also covers a host's old answer, and a member that has not yet heard of its own newcomer. Dropping the cache when someone joins would have missed both.

**Test.** Two cases in `FindingPeopleTest`, which fail without the fix, `people_misses_a_newcomers_name` and `people_misses_names_when_several_ask`.

**Cost.** Three more fields in `DisplayNames`, which older peers ignore. A search can stay `partial` for as long as an answer is reused: half a second for each name and domain. It needs format 5.

**Limits.** A domain cannot tell if it is not connected, has never answered, has stopped the copy, or runs an earlier release. It makes no answer `partial`, since a program that asks again, as the manual says, would never stop. Its missing names are asked for again after seconds.
