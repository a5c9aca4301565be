//! Which worker runs which share, and which holds which bucket.
