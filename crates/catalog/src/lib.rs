//! Tables, bucket maps, versions and members.
