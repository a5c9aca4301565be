//! Members, bucket maps and garbage: the cluster's upkeep.
