//! PostgreSQL wire, Flight SQL and HTTP.
