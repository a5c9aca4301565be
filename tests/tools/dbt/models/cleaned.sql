{{ config(materialized='table', indexes=[{'columns': ['port']}]) }}
select id, port, tonnes, changed_at from {{ ref('calls') }}
