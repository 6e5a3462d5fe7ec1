"""Everyday uses of `parse`, on which Relay may be tuned."""

from typing import Literal, NamedTuple

from pydantic import BaseModel, create_model


class Task(NamedTuple):
    instruction: str
    shape: type[BaseModel]
    texts: list[str]


def record(name: str, /, **fields: object) -> type[BaseModel]:
    return create_model(name, **{key: (kind, ...) for key, kind in fields.items()})


Level = Literal["low", "medium", "high"]

DEVELOPMENT = [
    Task(
        "Extract the event information.",
        record("Event", event_title=str, weekday=str, attendee_names=list[str]),
        [
            "Mira and Tom are going to a pottery class on Friday.",
            "The budget review is on Tuesday, with Ines, Karl and Bo.",
        ],
    ),
    Task(
        "Extract the sender's details.",
        record("Sender", sender_name=str, home_city=str, age_years=int),
        [
            "Hi, I'm Ravi Nair, 34, writing from Pune.",
            "Greetings from Lyon! My name is Claire and I just turned 61.",
        ],
    ),
    Task(
        "Classify the review.",
        record(
            "Review",
            overall_sentiment=Literal["positive", "neutral", "negative"],
            star_rating=int,
            one_line_summary=str,
        ),
        ["The kettle leaked on day two. One star.", "Lovely boots, warm and dry all winter. Five stars!"],
    ),
    Task(
        "Triage this support ticket.",
        record(
            "Ticket",
            team=Literal["billing", "technical", "account"],
            urgency=Level,
            needs_human=bool,
            short_reason=str,
        ),
        [
            "I was charged twice this month and want a refund.",
            "The app crashes whenever I open the settings page.",
        ],
    ),
    Task(
        "Extract the order.",
        record(
            "Order",
            buyer=str,
            line_items=list[record("Item", product_label=str, unit_count=int)],
            total_usd=float,
        ),
        [
            "Dana bought 2 notebooks and 3 pens for $14.50.",
            "Order for Lee: one lamp and 4 bulbs, total 52 dollars.",
        ],
    ),
    Task(
        "Pull out the contact.",
        record("Contact", full_name=str, email_address=str | None, phone_number=str | None),
        ["Reach Paula Ortiz at paula@example.com.", "Call Sam Whitt on 555-0142 after lunch."],
    ),
    Task(
        "Extract the shipping address as JSON.",
        record(
            "Shipment",
            recipient=str,
            destination=record("Address", street_line=str, town=str, postal_code=str),
        ),
        [
            "Send it to Joan Pike, 12 Elm Road, Leeds LS1 4AB.",
            "Ship to Omar Haddad at 400 Pine St, Seattle 98101.",
        ],
    ),
    Task(
        "You are a math tutor. Solve the problem step by step.",
        record("Solution", steps=list[record("Step", explanation=str, output=str)], final_answer=str),
        ["Solve 3x + 4 = 19.", "What is 15% of 80?"],
    ),
    Task(
        "Extract the weather report.",
        record(
            "Weather",
            place_name=str,
            temp_celsius=float,
            sky=Literal["sunny", "cloudy", "rain", "snow"],
            wind_kph=int | None,
        ),
        ["Oslo: snow, -3.5 degrees, wind 20 km/h.", "It is sunny and 28 degrees in Seville today."],
    ),
    Task(
        "Decide whether the message is spam.",
        record("Spam", is_spam=bool, confidence_score=float, evidence=list[str]),
        ["WIN a FREE cruise!!! Click now to claim your prize.", "Are we still on for dinner at seven?"],
    ),
    Task(
        "Extract the book's details. Answer in JSON.",
        record("Book", book_title=str, written_by=str, first_published=int, genre_tags=list[str]),
        [
            '"Emma" is an 1815 comic novel by Jane Austen.',
            "H. G. Wells published the science fiction story The Time Machine in 1895.",
        ],
    ),
    Task(
        "List the action items in these notes.",
        record(
            "Notes",
            action_items=list[record("Action", owner_name=str, todo=str, due=str | None)],
            follow_up_needed=bool,
        ),
        [
            "Kim will send the slides by Monday. Raj books the room.",
            "Ola is to fix the login bug today, and then we meet again.",
        ],
    ),
    Task(
        "Extract the recipe.",
        record("Recipe", dish_name=str, ingredient_list=list[str], minutes_needed=int, vegetarian=bool),
        [
            "For an omelette, whisk eggs, milk and salt, and fry for 5 minutes.",
            "Chicken soup: simmer chicken, carrots and onion for 45 minutes.",
        ],
    ),
    Task(
        "Extract the flight.",
        record("Flight", flight_code=str, origin_city=str, arrival_city=str, delay_minutes=int),
        ["BA117 from London to New York is 40 minutes late.", "Flight QF9, Perth to London, leaves on time."],
    ),
    Task(
        "Summarize the article.",
        record("Summary", headline=str, key_points=list[str], importance=Level),
        [
            "The council voted to close Mill Bridge for repairs in May. "
            "Buses will be diverted, and shops fear lost trade.",
            "A study of 900 adults found that a daily walk improved sleep. "
            "The effect was largest in people over sixty.",
        ],
    ),
]

# These were held out until their failures were read.
SPENT = [
    Task(
        "Extract the invoice's details.",
        record("Invoice", vendor_name=str, invoice_ref=str, amount_due=float, is_paid=bool),
        [
            "Invoice A-204 from Brightside Plumbing: $310.00, still unpaid.",
            "Northwind Paper sent invoice 7781 for 89.95 euros. We paid it.",
            "Please pay Acme Tools 1,250 dollars for invoice INV-33.",
            "Receipt: Lumen Hosting, ref H902, $12, paid by card.",
        ],
    ),
    Task(
        "Extract the job posting.",
        record(
            "Job",
            role_title=str,
            employer=str,
            work_mode=Literal["remote", "hybrid", "onsite"],
            skills_wanted=list[str],
        ),
        [
            "Finch Labs seeks a remote data analyst who knows SQL and Python.",
            "Baker wanted at Crumb & Co, on site. Sourdough and pastry skills needed.",
            "Hybrid role at Voltix: electrical engineer, with CAD and testing.",
            "Harbor School is hiring a music teacher. Piano is a must.",
        ],
    ),
    Task(
        "Classify the user's intent.",
        record(
            "Intent",
            intent_label=Literal["book", "cancel", "question", "complaint"],
            mentioned_date=str | None,
            reply_draft=str,
        ),
        [
            "Can I get a table for two on Saturday?",
            "Please cancel my room for 3 March.",
            "Do you allow dogs?",
            "My soup was cold and the waiter was rude.",
        ],
    ),
    Task(
        "Extract the named entities from the text.",
        record("Entities", people_named=list[str], places_named=list[str], organisations=list[str]),
        [
            "Lena Fischer of Siemens opened a plant in Porto.",
            "The Red Cross sent Amir and Jo to Nepal.",
            "In Chicago, Boeing's Ted Marsh met the mayor.",
            "Yuki Sato left Sony and moved from Osaka to Berlin.",
        ],
    ),
    Task(
        "Read the listing and return its facts in JSON.",
        record("Flat", neighbourhood=str, bedroom_count=int, monthly_rent=int, pets_allowed=bool | None),
        [
            "Sunny 2-bed in Camden, 1900 a month, no pets.",
            "Three bedrooms in Fitzroy for $2400 monthly. Cats welcome.",
            "One-bedroom loft, Williamsburg, rent 3100.",
            "Family home in Didsbury: 4 beds, garden, 2200 per month, dogs fine.",
        ],
    ),
    Task(
        "Extract the prescription.",
        record(
            "Prescription",
            drug_name=str,
            dosage=record("Dose", milligrams=float, times_per_day=int),
            with_food=bool,
        ),
        [
            "Take ibuprofen 200 mg three times a day with meals.",
            "Amoxicillin, 500 mg, twice daily.",
            "One 2.5 mg tablet of ramipril each morning, on an empty stomach.",
            "Metformin 850mg with breakfast and dinner.",
        ],
    ),
    Task(
        "Moderate this comment.",
        record(
            "Moderation",
            violates_rules=bool,
            rule_broken=Literal["insult", "spam", "threat"] | None,
            moderator_note=str,
        ),
        [
            "You are an idiot and so is your dog.",
            "Thanks, this guide fixed my bike!",
            "Cheap watches at my shop, visit today!!",
            "I disagree, but it is a fair point.",
        ],
    ),
    Task(
        "Extract the match result.",
        record(
            "Match",
            home_side=record("Side", club=str, goals_scored=int),
            away_side=record("Visitor", club=str, goals_scored=int),
        ),
        [
            "Arsenal 3, Everton 1.",
            "Ajax drew 2-2 at home with Porto.",
            "Celtic lost 0-1 to visiting Hearts.",
            "Napoli beat Roma four goals to two in Naples.",
        ],
    ),
    Task(
        "Make a flash card from the fact.",
        record("Card", front_text=str, back_text=str, difficulty=Level),
        [
            "Water boils at 100 degrees Celsius at sea level.",
            "The capital of Canada is Ottawa.",
            "Mitochondria make most of a cell's ATP.",
            "The French word for apple is pomme.",
        ],
    ),
    Task(
        "Parse the log line.",
        record(
            "LogLine",
            severity=Literal["info", "warning", "error"],
            service_name=str,
            http_status=int | None,
            what_happened=str,
        ),
        [
            "ERROR checkout: upstream returned 502",
            "INFO mailer: sent 14 messages",
            "WARN search: slow query took 3.2s",
            "ERROR auth: 401 for expired token",
        ],
    ),
    Task(
        "Extract the film's details.",
        record("Film", film_title=str, directed_by=str, release_year=int, lead_actors=list[str]),
        [
            "Jaws (1975), by Steven Spielberg, stars Roy Scheider.",
            "Ridley Scott's Alien came out in 1979 with Sigourney Weaver.",
            'Tom Hanks and Meg Ryan lead "Sleepless in Seattle", Nora Ephron, 1993.',
            "Bong Joon-ho made Parasite in 2019, with Song Kang-ho.",
        ],
    ),
    Task(
        "Categorize the expense. Reply with JSON only.",
        record(
            "Expense",
            merchant=str,
            cost=float,
            spend_category=Literal["food", "travel", "office", "other"],
            reimbursable=bool,
        ),
        [
            "Taxi to the client, City Cabs, $23.40.",
            "Lunch at Noodle Bar, 11.80.",
            "Printer ink from Staples for 45 dollars.",
            "Cinema tickets, Odeon, 19.00, personal.",
        ],
    ),
    Task(
        "Detect the language and translate into English.",
        record("Translation", source_language=str, english_text=str, is_question=bool),
        [
            "Bonjour, comment allez-vous ?",
            "El gato duerme en la cama.",
            "Wo ist der Bahnhof?",
            "Mi piace molto la pizza.",
        ],
    ),
    Task(
        "Extract the candidate's profile.",
        record(
            "Candidate",
            candidate_name=str,
            past_jobs=list[record("Post", company=str, years_there=int)],
            highest_degree=str | None,
        ),
        [
            "Nora Quinn, MSc, spent 3 years at Intel and 2 at Nokia.",
            "Ben Ade worked at Tesco for five years.",
            "Dr Li Wen (PhD): Pfizer, 6 years; Roche, 1 year.",
            "I am Eva Novak, with a BA and 4 years at Reuters.",
        ],
    ),
    Task(
        "Turn the request into search filters.",
        record(
            "Filters",
            search_terms=str,
            max_price=float | None,
            colours=list[str],
            sort_order=Literal["cheapest", "newest", "best"],
        ),
        [
            "Cheapest red or blue running shoes under $80.",
            "Show me the newest laptops.",
            "Best black backpack for less than 50.",
            "I want a green wool scarf.",
        ],
    ),
    Task(
        "Extract the car's details from the advert.",
        record(
            "Car",
            maker=str,
            model_line=str,
            built_in=int,
            odometer_km=int,
            gearbox=Literal["manual", "automatic"],
        ),
        [
            "2016 Toyota Corolla, automatic, 84000 km.",
            "Selling my manual Ford Focus, 2012, 150,000 km.",
            "Mazda 3 from 2020, 31000 km, auto.",
            "Honda Jazz 2009, stick shift, 198000 km, runs well.",
        ],
    ),
    Task(
        "Give the pros and cons that the writer mentions.",
        record("Verdict", liked=list[str], disliked=list[str], would_recommend=bool),
        [
            "Great screen and speakers, but the battery is poor. I would still buy it.",
            "The hotel was noisy and dirty, though breakfast was good.",
            "Light, cheap and easy to fold. No complaints.",
            "Slow delivery, wrong size, no reply from support.",
        ],
    ),
    Task(
        "Extract the appointment.",
        record(
            "Appointment",
            patient_name=str,
            seen_by=str,
            slot=record("Slot", day_name=str, start_time=str),
            first_visit=bool,
        ),
        [
            "New patient Ian Roe sees Dr Shah on Monday at 9:30.",
            "Book Mrs Alvarez with Dr Kent, Thursday 2pm, follow-up.",
            "Dr Obi will see Tess Long again on Friday at noon.",
            "Wednesday 16:15: Hugo Berg's first check-up, with Dr Lund.",
        ],
    ),
    Task(
        "Write a bug report from the message.",
        record("Bug", bug_title=str, steps_to_reproduce=list[str], impact=Level, affected_version=str | None),
        [
            "In 2.4, if I click Export and choose PDF, the window freezes.",
            "The logo is blurry on the login page.",
            "Since version 11 saving a draft twice deletes it.",
            "Typing an emoji in search gives a blank page.",
        ],
    ),
    Task(
        "Answer the question from the passage.",
        record("Answer", supporting_quote=str, short_answer=str, certainty=float),
        [
            "The museum opens at ten and shuts at five. When does it open?",
            "Otters eat fish and crabs. What do otters eat?",
            "The bridge, built in 1932, is 503 m long. How long is it?",
            "Ada wrote the notes and Charles built the engine. Who wrote the notes?",
        ],
    ),
    Task(
        "Extract the nutrition facts.",
        record(
            "Food", food_item=str, kcal=int, macros=record("Macros", protein_grams=float, fat_grams=float)
        ),
        [
            "One egg has 72 calories, 6.3 g of protein and 4.8 g of fat.",
            "A banana: 105 kcal, protein 1.3 g, fat 0.4 g.",
            "Cheddar, per slice: 113 calories, 7 g protein, 9 g fat.",
            "A cup of milk gives 122 kcal with 8 g protein and 4.6 g fat.",
        ],
    ),
    Task(
        "Sort this email.",
        record(
            "Email",
            folder=Literal["work", "personal", "promotions"],
            subject_guess=str,
            needs_reply=bool,
            deadline=str | None,
        ),
        [
            "Hi, could you send me the Q3 figures by Thursday? Thanks, Priya",
            "This weekend only: 30% off all garden furniture.",
            "Happy birthday, love! Call me when you can. Mum",
            "Reminder: the office is closed on Monday.",
        ],
    ),
    Task(
        "Extract the trip as JSON.",
        record(
            "Trip",
            traveller=str,
            stops=list[record("Stop", city_name=str, nights=int)],
            budget_eur=int | None,
        ),
        [
            "Marta spends 3 nights in Rome and 2 in Florence, on 900 euros.",
            "Joe is going to Lisbon for four nights.",
            "Anil: Vienna 2 nights, Prague 2 nights, Berlin 3 nights.",
            "With 500 euros, Sue will stay a night in Ghent and two in Bruges.",
        ],
    ),
    Task(
        "Tag the news headline.",
        record(
            "Headline",
            news_desk=Literal["politics", "sport", "business", "science"],
            keywords=list[str],
            country_involved=str | None,
        ),
        [
            "Kenya's Kiptoo wins the city marathon",
            "Central bank raises rates again",
            "Telescope finds water on a distant planet",
            "Spain calls an early election",
        ],
    ),
    Task(
        "Extract the smart home command.",
        record(
            "Command",
            device_kind=Literal["light", "thermostat", "lock"],
            room_name=str,
            target_value=int | None,
            spoken_reply=str,
        ),
        [
            "Dim the kitchen light to 40 percent.",
            "Set the bedroom to 19 degrees.",
            "Lock the garage door.",
            "Turn on the lamp in the study.",
        ],
    ),
]

TOOLS = [
    Task(
        "Get the weather forecast for a city.",
        record("get_forecast", city=str, days_ahead=int),
        [
            "What will the weather be in Quito in 2 days?",
            "Forecast for Cork tomorrow, please.",
            "Will it rain in Hanoi in three days?",
            "How hot is Cairo today?",
            "Check Denver's weather 5 days from now.",
            "Weather in Riga, one day ahead.",
        ],
    ),
    Task(
        "Send an email.",
        record("send_email", to_address=str, subject=str, body=str),
        [
            "Email ann@example.com that I am running late.",
            "Send bob@example.org a thank-you note.",
            "Tell hr@example.com by email that I am ill today.",
            "Write to max@example.net asking for the keys.",
            "Mail the team at all@example.com: lunch is at one.",
            "Email zoe@example.com to say happy birthday.",
        ],
    ),
    Task(
        "Read a file.",
        record("read_file", path=str),
        [
            "Open notes.md.",
            "Show me src/app.py.",
            "What is in /etc/hosts?",
            "Read the file todo.txt.",
            "Print docs/index.html.",
            "Let me see config.yaml.",
        ],
    ),
    Task(
        "Convert money between currencies.",
        record("convert_money", amount=float, from_currency=str, to_currency=str),
        [
            "Convert 20 USD to EUR.",
            "How much is 99.5 GBP in JPY?",
            "Change 1500 INR into USD.",
            "What are 7 euros in Swiss francs?",
            "300 CAD to AUD, please.",
            "Turn 45 dollars into pesos.",
        ],
    ),
    Task(
        "Set a timer.",
        record("set_timer", minutes=int, label=str | None),
        [
            "Set a timer for 8 minutes.",
            "Time the pasta: 11 minutes.",
            "Remind me about the oven in 25 minutes.",
            "Start a 3 minute tea timer.",
            "Give me half an hour.",
            "A timer for the laundry, 50 minutes.",
        ],
    ),
    Task(
        "Add items to the shopping list.",
        record("add_to_list", items=list[str]),
        [
            "Add milk and eggs to my list.",
            "We need rice.",
            "Put apples, pears and plums on the list.",
            "Buy soap and toothpaste.",
            "Add coffee to the shopping list.",
            "I am out of flour and sugar.",
        ],
    ),
    Task(
        "Create a support ticket.",
        record("create_ticket", title=str, priority=Level),
        [
            "File an urgent ticket: the site is down.",
            "Open a low priority ticket about a typo.",
            "Report that the printer is jammed.",
            "Create a ticket for slow logins, medium priority.",
            "Raise a ticket: payments fail.",
            "Log a minor issue with the footer.",
        ],
    ),
    Task(
        "Book a table at a restaurant.",
        record("book_table", restaurant=str, party_size=int, outdoors=bool),
        [
            "Book Luigi's for 4, outside.",
            "A table for two at Sakura, indoors.",
            "Reserve The Anchor for six people.",
            "Get us 3 seats on the terrace at Olive.",
            "Book a table for one at Bistro Nord.",
            "Eight of us want to eat inside at Taj.",
        ],
    ),
    Task(
        "Search the web.",
        record("web_search", query=str, max_results=int),
        [
            "Find 5 pages about sourdough.",
            "Search for the tallest tree.",
            "Look up train times to York, top 3 results.",
            "Who won the 1998 World Cup? Search for it.",
            "Get ten results on solar panels.",
            "Search the web for cheap tents.",
        ],
    ),
    Task(
        "Switch a light on or off.",
        record("switch_light", room=str, state=Literal["on", "off"]),
        [
            "Turn on the hall light.",
            "Lights off in the bedroom.",
            "Switch the kitchen light on.",
            "It is dark in the study.",
            "Kill the garage light.",
            "Bathroom light off, please.",
        ],
    ),
]
