models:
  - name: cleaned
    description: One row for each call
    columns:
      - name: id
        description: The call's number
        data_tests: [unique, not_null, {relationships: {arguments: {to: "ref('calls')", field: id}}}]
      - name: port
        data_tests: [{accepted_values: {arguments: {values: [OSL, RTM]}}}]
