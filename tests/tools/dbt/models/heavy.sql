{{ config(materialized='view') }}
select * from {{ ref('cleaned') }} where tonnes > 5
