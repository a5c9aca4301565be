//! DataFusion with PostgreSQL's meaning, and the running of one fragment body.
