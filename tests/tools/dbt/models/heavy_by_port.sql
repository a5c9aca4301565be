{{ config(materialized='view') }}
select port, count(*) as calls from {{ ref('heavy') }} group by port
