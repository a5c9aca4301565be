{{ config(materialized='incremental', unique_key='id', incremental_strategy='merge') }}
select * from {{ ref('cleaned') }}
{% if is_incremental() %} where changed_at > (select max(changed_at) from {{ this }}) {% endif %}
