# Importing the inventory

| Question | Choice | Reason |
| --- | --- | --- |
| Build a `Topology`, or rows? | Rows, which the CSV reader then validates | There is one validator, errors name a line that the operator can open, and a rule can set any column |
| A cable that LLDP does not show | It stays until a port has another cable, or `--prune` | A link that is down would otherwise leave the inventory, and take its alarm with it |
| Link ids | Those of the inventory in use, matched by ports | Alarms, mutes and maintenance refer to them |
| Crawl from one switch? | No, the switches are listed | A neighbor's system name would become an argument of `ssh` |
| Paging in NetBox | `id__gt`, in several ranges at once | An offset skips an object after a deletion, the `start` cursor is missing from older versions, and `next` can name a wrong host behind a proxy, which would get the token |
| An unattended import that changes much | Refused above 10% | A narrowed token or a wrong filter looks like a fabric that has shrunk |

NetBox has no ifindex, so a custom field must hold it. Taking ifindexes from snmp_exporter's labels would remove that step, and is not built.
