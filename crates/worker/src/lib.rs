//! Instances, leases and memory on one worker.
