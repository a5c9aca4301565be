{{ config(materialized='materialized_view') }}
select port, sum(tonnes) as tonnes from {{ ref('cleaned') }} group by port
