"""The Monday workload: whole dashboards of BI tools' SQL, beside a feed, jobs, analysts and faults. See README.md."""
